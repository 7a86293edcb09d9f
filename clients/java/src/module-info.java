/** The client of flatlog, a replicated command log. docs/java.md is the guide. */
module flatlog {
  exports flatlog;
}
