"""Runs the demo in real time, and shows where its time goes."""
