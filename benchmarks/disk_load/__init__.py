"""Runs sites on an emulated disk, which counts the written bytes and delays each flush."""
