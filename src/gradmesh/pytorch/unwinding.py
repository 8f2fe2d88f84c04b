"""Tells a generator's finalizer how the loop over it has ended."""

import dis
import gc
import inspect
from types import CodeType, FrameType, TracebackType

# The instructions with which a `for` statement releases its iterator, from Python 3.11 on.
_LOOP_EXIT_NAMES = {"FOR_ITER", "END_FOR", "POP_TOP", "POP_ITER"}


def find_loop_code(generator_frame: FrameType | None) -> CodeType | None:
    """Return the function that resumes the generator."""
    return next((frame.f_code for frame in reversed(_list_callers(generator_frame))), None)


def is_loop_exiting(generator_frame: FrameType | None, loop_code: CodeType | None) -> bool:
    """Return whether a `for` statement under `loop_code` closes the generator, as by `break`.

    A variable can release it at any later time.
    """
    return find_loop_code(generator_frame) is loop_code and any(
        dis.opname[frame.f_code.co_code[frame.f_lasti]] in _LOOP_EXIT_NAMES
        for frame in _list_callers(generator_frame)
    )


def is_loop_unwinding(generator_frame: FrameType | None) -> bool:
    """Return whether the generator is closed for an exception that no handler has yet.

    `sys.exception` does not show it. But it has a traceback at the loop's current instruction.
    """
    return any(
        isinstance(item, TracebackType) and item.tb_lasti == item.tb_frame.f_lasti
        for item in gc.get_referrers(*_list_callers(generator_frame))
    )


def _list_callers(frame: FrameType | None) -> list[FrameType]:
    """The last one is the first that is no generator."""
    frames = []
    while frame and frame.f_code.co_flags & inspect.CO_GENERATOR and (frame := frame.f_back):
        frames.append(frame)
    return frames
