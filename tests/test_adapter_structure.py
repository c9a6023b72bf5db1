"""The FUSE handlers make no system call, and one file of the adapter has the paths of /proc."""

import re
import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
SOURCE_DIRECTORY = REPOSITORY / "src/file_system"
LIBRARY_DIRECTORY = REPOSITORY / "build/src/file_system"

# A C function counts as a system call unless it is known to use only memory.
PURE_C_SYMBOL = re.compile(
    r"(__)?(mem(chr|cmp|cpy|move|set)|str(chr|cmp|error|len|ncmp))(_chk)?|bcmp|ceilf?|XXH\w+"
    r"|_Unwind_\w+|__cxa_\w+|__gxx_personality_v0|__dso_handle|__dynamic_cast|__errno_location"
    r"|__libc_single_threaded|__stack_chk_fail|_GLOBAL_OFFSET_TABLE_"
)
# The parts of the C++ library that use files, threads, clocks or entropy.
SYSTEM_CXX_SYMBOL = re.compile(
    r"std::(basic_(filebuf|[io]?fstream)|filesystem::(?!__cxx11::path)|thread|condition_variable"
    r"|__future_base|random_device|chrono::_V2::\w+::now)"
)


def list_system_symbols(layer):
    """Returns the undefined symbols of the library of `layer` that reach the operating system."""
    library = LIBRARY_DIRECTORY / layer / f"libwutong_{layer}.a"
    output = subprocess.check_output(["nm", "--undefined-only", "--demangle", library], text=True)
    return {
        symbol
        for symbol in re.findall(r"^ +[Uw] (.+)$", output, re.MULTILINE)
        if SYSTEM_CXX_SYMBOL.match(symbol)
        or (symbol.isidentifier() and not PURE_C_SYMBOL.fullmatch(symbol))
    }


def test_handlers_reference_no_system_call():
    assert list_system_symbols("fuse") == set(), "use KernelConnection or ProcessInspector"


def test_symbol_check_finds_system_calls_of_linux_layer():
    symbols = list_system_symbols("fuse_linux")
    assert {"syscall", "writev"} <= symbols
    assert any(symbol.startswith("std::basic_ifstream") for symbol in symbols)


def test_only_proc_reader_has_paths_of_proc():
    file_names = {
        path.name
        for layer in ("fuse", "fuse_linux")
        for path in (SOURCE_DIRECTORY / layer).rglob("*.[ch]*")
        if not path.stem.endswith("_test") and re.search(r'"/proc(/\S*)?"', path.read_text())
    }
    assert file_names == {"proc_reader.h"}
