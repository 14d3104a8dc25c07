// A plugin that keeps clang-tidy's pattern checks out of the system's headers. clang-tidy 19 searches all of
// them for each file and then discards what it finds there, which takes almost half of its time.
// The project's headers are still searched, and the static analyzer still sees everything.
#include <clang-tidy/ClangTidyCheck.h>
#include <clang-tidy/ClangTidyModule.h>
#include <clang-tidy/ClangTidyModuleRegistry.h>

#include <vector>

namespace {

using clang::ast_matchers::MatchFinder;

// bugprone-forward-declaration-namespace compares such a class with all others, the system's included.
bool declares_unused_class(const clang::Decl* declaration) {
  if (const auto* record = llvm::dyn_cast<clang::CXXRecordDecl>(declaration))
    return !record->hasDefinition() && !record->isReferenced();
  const auto* space = llvm::dyn_cast<clang::NamespaceDecl>(declaration);
  return space != nullptr && llvm::any_of(space->decls(), declares_unused_class);
}

class OwnCodeOnly : public clang::tidy::ClangTidyCheck {
 public:
  using ClangTidyCheck::ClangTidyCheck;

  // The whole file is matched before any of its declarations is visited.
  void registerMatchers(MatchFinder* finder) override {
    finder->addMatcher(clang::ast_matchers::translationUnitDecl(), this);
  }

  void check(const MatchFinder::MatchResult& result) override {
    file_ = result.Context;
    std::vector<clang::Decl*> own;
    for (clang::Decl* declaration : file_->getTranslationUnitDecl()->decls()) {
      const clang::SourceLocation place = declaration->getLocation();
      if (place.isInvalid() || !result.SourceManager->isInSystemHeader(place)) own.push_back(declaration);
    }
    if (llvm::none_of(own, declares_unused_class)) file_->setTraversalScope(own);
  }

  // The static analyzer runs next.
  void onEndOfTranslationUnit() override { file_->setTraversalScope({file_->getTranslationUnitDecl()}); }

 private:
  clang::ASTContext* file_ = nullptr;
};

class Module : public clang::tidy::ClangTidyModule {
 public:
  void addCheckFactories(clang::tidy::ClangTidyCheckFactories& factories) override {
    factories.registerCheck<OwnCodeOnly>("tideline-own-code-only");
  }
};

const clang::tidy::ClangTidyModuleRegistry::Add<Module> kModule("tideline", "Skips the system's headers.");

}  // namespace
