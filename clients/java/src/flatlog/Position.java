package flatlog;

/**
 * What a consumer saves in order to continue.
 *
 * @param previousChecksum covers the whole log before {@code nextIndex}; 0 if unknown, which any log satisfies
 */
public record Position(long nextIndex, long previousChecksum) {}
