"""The periodic work of a node: it probes links, deletes checkpoints, and notices stalls."""

import math
from dataclasses import dataclass

from gradmesh.protocol.components import Components
from gradmesh.protocol.reduce.deadlines import scale_time
from gradmesh.protocol.rounds import RoundKeeper

TICKS_PER_TIMEOUT = 8


@dataclass(slots=True)
class Ticker:
    """`deadline` is the time at which `handle_tick` is due."""

    _parts: Components
    _rounds: RoundKeeper
    deadline: float

    def handle_tick(self, now: float) -> None:
        parts = self._parts
        network, roles, discovery = parts.settings.network, self._rounds.roles, parts.discovery
        tick_seconds = network.liveness_timeout_seconds / TICKS_PER_TIMEOUT
        self.deadline = now + tick_seconds
        self._rounds.needs_routes, self._rounds.fetch_key = True, None
        parts.links.check_links(roles.router.list_kept_links(), now - tick_seconds, now)
        parts.links.mark_due(parts.links.live_links)
        roles.router.continue_search()
        parts.committer.request_sync()
        if roles.router.parent:
            parts.training.time_transfers(roles.router.parent, tick_seconds)
        self._update_catch_up(now)
        self._update_wait_requests(now)
        self._rounds.delete_checkpoints(now)
        parts.files.scrub_checkpoints(now)
        is_silent = now >= self._rounds.progressed_at + network.liveness_timeout_seconds
        parts.waits.is_waiting = is_silent and not parts.is_final
        parts.waits.update_state(
            roles,
            self._rounds.subtree,
            parts.completion.finished_mask,
            parts.voter.is_starting,
            now,
        )
        # `reachable_mask` grows by a hop in each tick, so a long round must not start a search.
        is_slow = parts.waits.state.wait_reason in (None, "gradients", "stragglers", "catch_up")
        roles.update_narrow_sites(parts.waits.slow_mask)
        if is_silent:
            # A push through a second parent would cost all workers the round.
            if not (is_slow and roles.inbox.voted_mask):
                roles.router.restore_parent(parts.log.head.index, now)
            discovery.update_masks(parts.log.head, is_recovering=parts.reported_round is None)
        is_searching = is_silent and (parts.is_final or not is_slow)
        present_mask = discovery.reachable_mask if is_searching else parts.state.voter_mask
        member_mask = 0
        for mask in parts.verifier.rosters.list_member_masks(parts.committed_version, roles.term):
            member_mask |= mask
        if present_mask:
            absent_mask = member_mask & ~(present_mask | parts.completion.finished_mask)
            discovery.probe_workers(absent_mask, now)
        if not parts.is_final:
            self._check_progress(now)

    def _update_catch_up(self, now: float) -> None:
        parts, follower, monitor = self._parts, self._rounds.follower, self._parts.catch_up
        parent, network = self._rounds.roles.router.parent, parts.settings.network
        index, position = parts.log.head.index, parts.state.plan.position
        head_index = parent.head.index if parent else index
        monitor.observe_parent(head_index, now, network.start_timeout_seconds)
        if not self._rounds.is_behind:
            monitor.reset_state()
            return
        if header := follower.offered_header:
            index, position = header.index, header.plan.position
        rounds = parts.settings.apply_overrides(parts.state.plan.overrides).rounds
        monitor.update_state(
            parts.replica.index,
            rounds - position - (monitor.job_index - index),
            now,
            network.liveness_timeout_seconds,
            is_fetching_base=follower.is_fetching_base,
            has_entries=parts.log.head != parts.log.base,
        )

    def _update_wait_requests(self, now: float) -> None:
        parts, roles, network = self._parts, self._rounds.roles, self._parts.settings.network
        index, newest, backlog = parts.replica.index, parts.newest.signed, None
        is_able = parts.training.can_answer_within(network.start_timeout_seconds / 2)
        if newest and is_able and not roles.inbox.context.contributor_mask >> parts.index & 1:
            backlog = max(newest.id.index, parts.log.head.index) - index
            backlog = backlog if backlog or roles.inbox.context.needs_totals else None
        is_fetching_base = self._rounds.follower.is_fetching_base
        parts.wait_requests.update_state(
            index, backlog, network, now, is_fetching_base=is_fetching_base
        )
        if roles.leader:
            roles.leader.set_behind_mask(parts.wait_requests.mask)

    def _check_progress(self, now: float) -> None:
        parts, network = self._parts, self._parts.settings.network
        roles, inbox, roster = self._rounds.roles, self._rounds.roles.inbox, parts.election.roster
        if leader := roles.leader:
            # A required worker that runs, but has no path to this leader, may have one to another.
            connected_mask = roles.router.subtree_mask
            stranded_mask = leader.required_mask & parts.discovery.reachable_mask & ~connected_mask
            is_stranded = roles.watchdog.check_stranded_workers(stranded_mask)
            can_certify = leader.can_certify(connected_mask) and not is_stranded
            closed_at = min(leader.closed_at, parts.committer.started_at)
            # A firewall may refuse dials to co-signers that run, so later terms wait for theirs.
            is_first_failover = parts.election.failed_term_count == 1 and inbox.context.head.term
            has_failed = is_first_failover and leader.has_lost_cosigners()
            if roles.watchdog.must_resign(closed_at, now, can_certify=can_certify) or has_failed:
                roles.resign_leadership()
        elif arrival := inbox.find_arrival(1 << parts.index, 1):
            # The other workers' gradients may have become as slow as this one's.
            pushed_at = scale_time(inbox, max(arrival.time, parts.contributor.finished_at))
            pushed_at += inbox.context.plan.needs_validation * network.start_timeout_seconds
            pushed_at = math.inf if parts.contributor.is_computing else pushed_at
            roles.watchdog.check_progress(pushed_at, inbox.context.present_mask, now)
        is_absent = not inbox.context.contributor_mask >> parts.index & 1
        is_absent |= self._rounds.follower.is_fetching_base
        is_absent &= not parts.catch_up.is_gaining
        parts.rejoin.update_state(
            now,
            is_absent=is_absent and roster.attacker_count > 0 and inbox.context.needs_totals,
            is_able=parts.training.can_answer_within(network.liveness_timeout_seconds),
            is_urgent=parts.catch_up.has_failed,
        )
        progressed_at = self._rounds.follower.get_base_progress_time(now)
        roles.watchdog.check_parent(parts.log.head, progressed_at, inbox.context.present_mask, now)
        if parts.waits.is_waiting:
            parts.notices.check_remaining_members(roster, parts.discovery.reachable_mask)
