"""Runs the learner of a loop without a worker or a thread."""

from gradmesh.protocol import GradientTask
from gradmesh.pytorch.loop_learner import BodyResult, LoopLearner
from gradmesh.training.config import TrainingConfig
from gradmesh.training.pytorch.flat_module import FlatModule, collect_parameters
from gradmesh.training.pytorch.gradients import find_row_tables
from gradmesh.training.pytorch.replica import Replica
from tests.pytorch.lockstep import create_step


class SingleLoop:
    """A `Learner`. `run_body` takes the round, and sets the gradients."""

    def __init__(
        self,
        module,
        optimizer,
        run_body,
        schedulers=(),
        reads_round=True,
        rank=0,
        loop_state=None,
        round_count=10_000,
    ):
        self.optimizers = optimizer if isinstance(optimizer, list) else [optimizer]
        self.replica = Replica(
            FlatModule(module, find_row_tables(module)),
            self.optimizers,
            schedulers,
            10_000,
            loop_state=loop_state,
        )
        flags = {
            "has_loop_state": loop_state is not None,
            "is_first_start": False,
            "has_initial_values": True,
        }
        self.learner = LoopLearner(
            self.replica, 1.0, TrainingConfig(local_steps=1, rounds=round_count), **flags, rank=rank
        )
        self.run_body, self.reads_round = run_body, reads_round
        self.get_parameters, self.save_state = self.learner.get_parameters, self.learner.save_state

    def run_call(self, call):
        try:
            body = next(call)
            while True:
                self.step_index = body.step_index
                self.run_body(body.position)
                parameters = collect_parameters(self.optimizers)
                if body.step_count:
                    self.replica.gradient_sum.add_gradients(parameters, may_keep=True)
                body = call.send(BodyResult(0.0, body.step_index + 1, reads_round=self.reads_round))
        except StopIteration as stop:
            return stop.value

    def compute_gradient(self, task):
        return self.run_call(self.learner.compute_gradient(task))

    def apply_step(self, step):
        self.run_call(self.learner.apply_step(step))

    def load_state(self, state):
        if state:
            self.run_call(self.learner.load_state(state))

    def run_round(self, position, followers=()):
        """Return the state after the step, which `followers` apply without their body."""
        gradient = self.compute_gradient(GradientTask(position, 1, position))
        for loop in (self, *followers):
            loop.apply_step(create_step([gradient], position, position))
        return self.learner.save_state()
