#pragma once

#include "base/check.h"

namespace flatlog {

// The base class of an element of at most one IntrusiveList. Destruction removes the element.
class ListNode {
 public:
  ListNode() = default;
  ~ListNode() { unlink(); }
  ListNode(const ListNode&) = delete;
  ListNode& operator=(const ListNode&) = delete;

  [[nodiscard]] bool is_linked() const { return next_ != this; }

  void unlink() {
    previous_->next_ = next_;
    next_->previous_ = previous_;
    previous_ = next_ = this;
  }

 private:
  template <typename T>
  friend class IntrusiveList;

  ListNode* previous_ = this;
  ListNode* next_ = this;
};

// A doubly linked list that neither owns nor allocates.
template <typename T>
class IntrusiveList {
 public:
  [[nodiscard]] bool is_empty() const { return !head_.is_linked(); }

  // Both return null at the end.
  [[nodiscard]] T* get_first() const { return get_next(head_); }
  [[nodiscard]] T* get_next(const ListNode& node) const {
    return node.next_ == &head_ ? nullptr : static_cast<T*>(node.next_);
  }

  void push_front(T& element) { insert_after(head_, element); }
  void push_back(T& element) { insert_after(*head_.previous_, element); }

  // Returns null if the list is empty.
  T* pop_front() {
    T* element = get_first();
    if (element != nullptr) element->unlink();
    return element;
  }

  // `visitor` may unlink the element that it gets, but no other.
  template <typename Visitor>
  void visit_elements(Visitor visitor) {
    for (T* element = get_first(); element != nullptr;) {
      T* next = get_next(*element);
      visitor(*element);
      element = next;
    }
  }

 private:
  static void insert_after(ListNode& previous, ListNode& node) {
    CHECK(!node.is_linked());
    node.previous_ = &previous;
    node.next_ = previous.next_;
    previous.next_->previous_ = &node;
    previous.next_ = &node;
  }

  ListNode head_;
};

}  // namespace flatlog
