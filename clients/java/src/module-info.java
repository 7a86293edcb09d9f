/** The client of flatlog, a replicated command log. docs/guide/java.md is the guide. */
module flatlog {
  exports flatlog;
}
