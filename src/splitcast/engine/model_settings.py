"""The `[model]` table of the site settings, which `evaluate --model` tries out."""

import dataclasses
from typing import Any

import msgspec

from splitcast.errors import InputError
from splitcast.model.config import ModelConfig
from splitcast.model.parameters import load_pretrained_weights


def parse_model_settings(overrides: dict[str, Any]) -> ModelConfig:
    field_names = [field.name for field in dataclasses.fields(ModelConfig)]
    if unknown := sorted(overrides.keys() - field_names):
        raise InputError(f"model: unknown fields {unknown}; expected some of {field_names}")
    try:
        config = msgspec.convert(overrides, ModelConfig)
    except msgspec.ValidationError as error:
        raise InputError(f"model: {error}") from error
    load_pretrained_weights(config.weights)  # so that a wrong file is reported before any run
    return config
