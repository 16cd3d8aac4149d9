package org.guardmesh.core.transport.repair;

/** Who needs a stream's lost chunks at this node, apart from the custodians that offer them. */
public interface TreeDemand {
  /** The demand of a stream whose tree repairs its own losses. */
  TreeDemand NONE =
      new TreeDemand() {
        @Override
        public boolean hasChildren(long nowUs) {
          return false;
        }

        @Override
        public boolean isPresent(long nowUs) {
          return false;
        }

        @Override
        public boolean needsParent(long nowUs) {
          return false;
        }
      };

  /** Returns whether this node forwards the stream to a neighbor. */
  boolean hasChildren(long nowUs);

  /** Returns whether this node has children or a local consumer. */
  boolean isPresent(long nowUs);

  /**
   * Returns whether the demand is present, and not just that of a screen that the source pushes to.
   */
  boolean needsParent(long nowUs);
}
