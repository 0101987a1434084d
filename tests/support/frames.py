"""Builders of protocol records."""

import numpy as np

from splitcast.protocol.messages import (
    BATCH_SIZE,
    EMBEDDING_SIZE,
    Frame,
    Message,
    MessageKind,
)
from splitcast.protocol.quantization import GRADIENT_COLUMNS, quantize_rows

LIVE, GRADIENT, TRAINING, RENEWAL = MessageKind


def create_message(kind, step, origin=0, incarnation=7, value=0.5, **fields):
    values = np.full((1 if kind is LIVE else BATCH_SIZE, EMBEDDING_SIZE), value, np.float32)
    rows = quantize_rows(values)
    rows = rows[:, GRADIENT_COLUMNS] if kind is GRADIENT else rows
    return Message(kind, step, origin, incarnation, rows.tobytes(), **fields)


def create_frame(**fields):
    defaults = {
        "serving": True,
        "incarnation": 7,
        "model_id": 7,
        "region_time": 0.0,
        "monotonic": 0.0,
        "wall": 0.0,
        "receiver_incarnation": 0,
        "receiver_step": 0,
    }
    return Frame(**defaults | fields)
