"""QF5: one flipped bit and a restore revert an import's corrections, which 0.7.0 kept.

--control runs release 0.7.0.
"""

import struct

from support import (
    IS_CONTROL,
    build_readings,
    create_region,
    extract_release,
    get_current_minute,
    run_script,
)

CHUNK_SPAN_S = 1920


def check_salvage(directory):
    program = extract_release(directory, "0.7.0") if IS_CONTROL else "splitcast"
    _, (site,) = create_region(directory, 1, 60, program=program)
    start = (get_current_minute() // CHUNK_SPAN_S - 3) * CHUNK_SPAN_S
    wrong = build_readings(site.detector_ids, start, start + CHUNK_SPAN_S, offset=50)
    site.import_readings(wrong)
    backup = site.create_backup()
    corrections = build_readings(site.detector_ids[:30], start, start + CHUNK_SPAN_S)
    site.import_readings(corrections, "--overwrite")
    # Only the chunk has a corrected flow beside an uncorrected one.
    readings = wrong | corrections
    row = b"".join(struct.pack("<f", readings[start, key]) for key in sorted(site.detector_ids))
    path = site.directory / "state/readings/data.mdb"
    data = bytearray(path.read_bytes())
    if row not in data:
        row = b"".join(struct.pack("<f", readings[start, key]) for key in site.detector_ids)
    assert data.count(row) == 1
    data[data.index(row)] ^= 1
    path.write_bytes(data)
    site.run_command("restore", backup, "--accept-loss", check=False)
    stored = site.export_readings()
    count = sum(stored.get(key) == wrong[key] for key in corrections)
    return count > 0, f"{count} of {len(corrections)} corrections have the replaced value again"


run_script(check_salvage)
