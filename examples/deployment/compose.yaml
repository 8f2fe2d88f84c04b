# One worker. KIT, SHARD and STATE are host paths, of which SHARD must be absolute. OWNER is the
# UID:GID that owns the kit and the state directory:
#
#   KIT=./worker-0 SHARD=/data/transactions STATE=./state OWNER=$(id -u):$(id -g) \
#     docker compose up --detach
services:
  worker:
    image: gradmesh
    command: [worker, /kit, --data, "${SHARD:?}", --state-directory, /state]
    user: ${OWNER:?}
    # The port of this worker's address. Omit it for an outbound-only worker.
    ports: ["7400:7400"]
    volumes:
      # Mount the directory, not its files, so that the worker sees a renewed certificate.
      - ${KIT:?}:/kit
      # The path is the same inside, because its suffix selects the compression.
      - ${SHARD:?}:${SHARD:?}:ro
      - ${STATE:?}:/state
      # The record of the last commit must outlast the container. Otherwise the worker's vote does
      # not count at once after a restart.
      - /dev/shm:/dev/shm
    init: true
    restart: on-failure
    stop_grace_period: 90s
