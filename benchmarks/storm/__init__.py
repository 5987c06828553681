"""A reconnect storm against fedbandit and its peers. See docs/performance.md."""
