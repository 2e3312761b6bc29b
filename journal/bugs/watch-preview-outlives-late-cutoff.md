# A post that expired just as the retention grew kept its preview

**State:** fixed

**Found** by a model-run tester who read the code. A test then showed it in two of eight runs: one of four bridges heard nothing from the others for 350 ms, while posts expired and a longer retention spread.
History no longer had a post, and watchers still got its start, until the channel's next post.

**Cause.** [The earlier fix](watch-expired-preview-returns.md) had a seat read its previews again once, when its map changed. A cutoff that was logged under the old retention can reach the seat after that.
The bridges that follow the seat hide previews by their present map, under which the post had not expired.

**Fix.** A seat no longer goes by the map. With each quorum check it withdraws the previews from before its logged cutoff, which is what history goes by.
The opposite case is covered too. A bridge may have hidden a preview by the old retention, although the new one came in time to save the post. So it asks for its hidden previews again when its retention changes.

**Cost.** One comparison for each quorum check. When a preview expires, the seat makes one pass over its watches, and sends that channel's summary.

**Tests.** `TestPreviewsAgreeWithHistoryAfterTheRetentionGrowsAsPostsExpire`, which failed first, and `TestASeatWithdrawsAPreviewWhenItsCutoffPassesThePost`.
