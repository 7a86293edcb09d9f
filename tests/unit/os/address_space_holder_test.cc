#include "os/address_space_holder.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace flatlog {
namespace {

TEST(AddressSpaceHolderTest, KeepsNoDescriptorOpen) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const FileDescriptor read_end(ends[0]);
  const AddressSpaceHolder holder;
  close(ends[1]);
  char byte = 0;
  EXPECT_EQ(read(read_end.get(), &byte, sizeof(byte)), 0);
}

TEST(AddressSpaceHolderTest, LeavesNoChildAfterItsDestruction) {
  {
    const AddressSpaceHolder holder;
  }
  EXPECT_EQ(waitpid(-1, nullptr, __WALL | WNOHANG), -1);
}

TEST(AddressSpaceHolderTest, ExitsAfterItsProcessIsKilled) {
  ASSERT_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  const pid_t process_id = fork();
  if (process_id == 0) {
    const AddressSpaceHolder holder;
    kill(getpid(), SIGKILL);
  }
  ASSERT_EQ(waitpid(process_id, nullptr, 0), process_id);
  int status = -1;
  EXPECT_GT(waitpid(-1, &status, __WALL), 0);
  EXPECT_EQ(status, 0);
  prctl(PR_SET_CHILD_SUBREAPER, 0);
}

}  // namespace
}  // namespace flatlog
