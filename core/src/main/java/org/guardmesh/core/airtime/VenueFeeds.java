package org.guardmesh.core.airtime;

/** What announcements have told this node of the feeds in the whole venue. */
public interface VenueFeeds {
  VenueFeeds NONE =
      new VenueFeeds() {
        @Override
        public int countFeedsBefore(long rank) {
          return 0;
        }

        @Override
        public boolean isRefused(int source) {
          return false;
        }
      };

  /** Returns the number of live, watched feeds that rank before {@code rank}. */
  int countFeedsBefore(long rank);

  /** Returns whether {@code source} withholds its feed from any viewers for lack of airtime. */
  boolean isRefused(int source);
}
