#!/usr/bin/env python3
"""Evicts the files below each DIRECTORY from the page cache twice a second, until it is terminated.

Usage: evict_files.py DIRECTORY...
"""

import contextlib
import os
import sys
import time
from pathlib import Path

INTERVAL_SECONDS = 0.5


def evict_directory(directory: str) -> None:
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError), Path(parent, name).open("rb", buffering=0) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    while True:
        for directory in sys.argv[1:]:
            evict_directory(directory)
        time.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
