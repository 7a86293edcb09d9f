from small_cluster import start_cluster  # noqa: F401
