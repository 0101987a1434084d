"""The `[model]` table of the site settings, which `evaluate --model` tries out."""

import dataclasses
from pathlib import Path
from typing import Any

import msgspec
import xxhash

from splitcast.errors import InputError
from splitcast.model.config import ModelConfig
from splitcast.model.parameters import load_pretrained_weights, resolve_weights_source


def parse_model_settings(overrides: dict[str, Any], directory: Path = Path()) -> ModelConfig:
    field_names = [field.name for field in dataclasses.fields(ModelConfig)]
    if unknown := sorted(overrides.keys() - field_names):
        raise InputError(f"model: unknown fields {unknown}; expected some of {field_names}")
    try:
        config = msgspec.convert(overrides, ModelConfig)
    except msgspec.ValidationError as error:
        raise InputError(f"model: {error}") from error
    config = dataclasses.replace(config, weights=resolve_weights_source(config.weights, directory))
    load_pretrained_weights(config.weights)  # so that a wrong file is reported before any run
    return config


def compute_weights_id(config: ModelConfig) -> int:
    """Hash the pretrained weights, on which the meaning of an embedding depends."""
    tensors = load_pretrained_weights(config.weights).values()
    return xxhash.xxh3_64_intdigest(b"".join(tensor.tobytes() for tensor in tensors))
