def pytest_addoption(parser):
    parser.addoption("--extended", action="store_true",
                     help="also run the slow, large and CPU-pinning cases, and apply no total timeout")
    parser.addoption("--jobs", type=int, help="concurrent cases; by default one per 3 CPUs, or 1 with --extended")
