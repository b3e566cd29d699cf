# Brokers and fronts on many machines

## Questions

One machine with 32 cores leaves two questions open.

1. Does throughput grow with cells? On one machine the generators, twelve brokers and the kernel's loopback compete for the same cores and caches.
2. Do brokers and fronts hold 400,000 users, 250,000 relays and a surge of two million? The generators alone need more than 32 cores for that.
