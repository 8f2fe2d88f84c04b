# From the repository root: docker build --file examples/deployment/Dockerfile --tag gradmesh .

# The full image has the C compiler that the native kernels need.
FROM python:3.11 AS build
COPY pyproject.toml setup.py README.md LICENSE /source/
COPY src /source/src
RUN python -m venv /opt/gradmesh && /opt/gradmesh/bin/pip install --no-cache-dir /source

FROM python:3.11-slim
COPY --from=build /opt/gradmesh /opt/gradmesh
USER 10000:10000
ENTRYPOINT ["/opt/gradmesh/bin/gradmesh"]
