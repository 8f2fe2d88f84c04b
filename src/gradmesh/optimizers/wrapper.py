"""The base class of root optimizers that extend another one."""

from gradmesh.protocol import RootOptimizer, get_block_shapes, has_moments


class OptimizerWrapper:
    """Delegates every member of `RootOptimizer` except `compute_step`."""

    def __init__(self, optimizer: RootOptimizer) -> None:
        self.block_shapes = get_block_shapes(optimizer)
        self.get_rate_factor = optimizer.get_rate_factor
        self.export_state = optimizer.export_state
        self.load_state = optimizer.load_state
        self.discard_momentum = optimizer.discard_momentum
        self.is_reproducible = optimizer.is_reproducible
        self.matches_state = optimizer.matches_state
        self.export_summary = optimizer.export_summary
        self.load_summary = optimizer.load_summary
        self.restore_summary = optimizer.restore_summary
        self.propose_settings = optimizer.propose_settings
        self.load_settings = optimizer.load_settings
        if hasattr(optimizer, "replicated_rounds"):
            self.replicated_rounds = optimizer.replicated_rounds
        self.has_moments = has_moments(optimizer)
        if hasattr(optimizer, "has_transferable_state"):
            self.has_transferable_state = optimizer.has_transferable_state
        if hasattr(optimizer, "min_share_bits"):
            self.min_share_bits = optimizer.min_share_bits
        if hasattr(optimizer, "has_loop_settings"):
            self.has_loop_settings = optimizer.has_loop_settings
        if hasattr(optimizer, "has_unscheduled_rates"):
            self.has_unscheduled_rates = optimizer.has_unscheduled_rates
        if hasattr(optimizer, "compute_rate_ratio"):
            self.compute_rate_ratio = optimizer.compute_rate_ratio
