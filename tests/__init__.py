"""Tests of fedbandit."""
