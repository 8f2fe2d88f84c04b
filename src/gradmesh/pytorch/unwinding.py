"""Tells a generator's finalizer whether a `break` or an exception has ended the loop over it."""

import gc
import inspect
from types import FrameType, TracebackType


def is_loop_unwinding(generator_frame: FrameType | None) -> bool:
    """Return whether the generator is closed for an exception that no handler has yet.

    `sys.exception` does not show it. But it has a traceback at the loop's current instruction.
    """
    frames = [frame] if (frame := generator_frame) else []
    while frame and frame.f_code.co_flags & inspect.CO_GENERATOR and (frame := frame.f_back):
        frames.append(frame)
    return any(
        isinstance(item, TracebackType) and item.tb_lasti == item.tb_frame.f_lasti
        for item in gc.get_referrers(*frames[1:])
    )
