"""Checks pyarrow's S3 filesystem with its default settings against one gateway.

Usage: check_pyarrow.py ENDPOINT CERTIFICATE BUCKET/PREFIX INPUT_DIRECTORY OUTPUT_DIRECTORY
"""

import os
import sys
from pathlib import Path

import pyarrow
from pyarrow import fs, parquet

ROW_COUNT = 100_000


def check_dataset(store: fs.S3FileSystem, path: str) -> None:
    table = pyarrow.table({"frame": range(ROW_COUNT), "reel": [index % 4 for index in range(ROW_COUNT)]})
    parquet.write_to_dataset(table, path, partition_cols=["reel"], filesystem=store)
    frames = parquet.read_table(path, filesystem=store, filters=[("reel", "=", 1)])["frame"].to_pylist()
    if sorted(frames) != list(range(1, ROW_COUNT, 4)):
        raise AssertionError(f"partition reel=1 has wrong rows: row_count={len(frames)}")
    store.delete_dir(path)
    if store.get_file_info(path).type != fs.FileType.NotFound:
        raise AssertionError(f"path={path!r} exists after delete_dir")


def transfer_files(store: fs.S3FileSystem, path: str, input_directory: Path, output_directory: Path) -> None:
    fs.copy_files(str(input_directory), path, destination_filesystem=store)
    for entry in store.get_file_info(fs.FileSelector(path, recursive=True)):
        if entry.is_file:
            destination = output_directory / Path(entry.path).relative_to(path)
            destination.parent.mkdir(parents=True, exist_ok=True)
            fs.copy_files(entry.path, str(destination), source_filesystem=store)


def main() -> None:
    endpoint, certificate_path, path, input_directory, output_directory = sys.argv[1:]
    store = fs.S3FileSystem(
        endpoint_override=endpoint,
        region=os.environ["AWS_REGION"],
        access_key=os.environ["AWS_ACCESS_KEY_ID"],
        secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
        tls_ca_file_path=certificate_path,
    )
    check_dataset(store, f"{path}/dataset")
    transfer_files(store, f"{path}/files", Path(input_directory).resolve(), Path(output_directory).resolve())


if __name__ == "__main__":
    main()
