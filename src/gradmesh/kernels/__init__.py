"""All operations on whole vectors.

They are written in C, in native/, and tests/kernels/reference.py defines them in NumPy. pip builds
the C module. In a checkout that is not installed, run `python setup.py build_ext --inplace`.
"""

from importlib.util import find_spec

if find_spec("gradmesh.kernels._native") is None:
    raise ImportError(
        "gradmesh.kernels._native is not built; run `python setup.py build_ext --inplace` "
        "in the root of this checkout"
    )
