"""Stops forked processes from copying the pages of inherited objects just to count references (PEP 683).

It needs CPython 3.12 or later, where the interpreter never writes the reference count of an immortal object.
journal/design/store-process-cost.md has the gain.
"""

import ctypes
import gc
import sys
import sysconfig
from types import CodeType

IS_SUPPORTED = (
    sys.implementation.name == "cpython"
    and sys.version_info >= (3, 12)
    and sys.maxsize > 2**32
    and sys.byteorder == "little"
    and not sysconfig.get_config_var("Py_GIL_DISABLED")
)


def immortalize_objects() -> None:
    """Make every reachable object immortal, if `IS_SUPPORTED`. Their finalizers never run. Call `gc.freeze` next."""
    if not IS_SUPPORTED:
        return
    immortal_count = ctypes.c_uint32.from_address(id(None)).value
    for address in _find_reachable_objects():
        ctypes.c_uint32.from_address(address).value = immortal_count


def _find_reachable_objects() -> dict[int, object]:
    """Return them by address. The collector's traversal omits code constants, string keys and static types."""
    gc.collect()
    stack: list[object] = [object, *gc.get_objects()]
    found: dict[int, object] = {}
    while stack:
        item = stack.pop()
        if id(item) not in found:
            found[id(item)] = item
            stack += gc.get_referents(item)
            if type(item) is CodeType:
                stack += (item.co_consts, item.co_names, item.co_name, item.co_qualname)
            elif type(item) is dict:
                stack += item
            elif issubclass(type(item), type):
                stack += (vars(item), item.__mro__, *type.__subclasses__(item))  # type: ignore[attr-defined, arg-type]
    return found
